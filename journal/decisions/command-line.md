# The command and its control socket

## Problem

A command must tell a slow node from a dead one. A pull or a wait for a lock may rightly take
minutes, while a paused node must give exit code 4 within seconds. The command is also on the path
of every container start, so its own start-up time counts.

## Who performs an operation

The command could join the rack as a node of its own. That needs no protocol, but `--node N` and the
faults of that node would mean nothing, every command would leave a segment to adopt, and mounts
need a long-lived process anyway. So the daemon performs it.

| Transport | Verdict |
|---|---|
| gRPC | Not built. The daemon's libraries take 22 ms of CPU to load, several times a whole command |
| JSON lines | Not built. Keys and values are arbitrary bytes and would need base64 |
| Length-prefixed CBOR on a Unix socket | Chosen. The JSON library already has it |

- **Heartbeats instead of timeouts.** The daemon's main thread sends an empty frame to every client
  each 250 ms, and a client gives up after 5 s of silence. No operation needs a timeout of its own.
- **The daemon speaks first.** The kernel accepts connections and buffers requests for a stopped
  process. A `put` that had already exited with 4 would then take effect at the resume, possibly
  over a newer value. So the client sends nothing before the greeting, and the daemon checks that
  the client is still connected after it has opened a session.
- **A lock is a connection.** Its end releases the lock, whatever ended it. The command under the
  lock is not killed when the lock is lost, unless asked: it may be halfway through something that
  is worse when interrupted, and the loss is always reported late anyway.
- **An unknown node is exit code 2, not 3.** A script would read 3 from `get` as "the key is absent".
- **CLI11 never sees the arguments after `--`.** It treats an argument of the form `[a,b]` as a list.
- **CLI11 does not convert numbers either.** In a trial by hand, `--node 010` addressed node 8 and
  `--node ''` node 0, so an unset shell variable in `fault kill` would have killed the wrong node.

## Start-up time

`rackpool get` on a loaded 32-core machine, where `/bin/true` took 2.0 to 3.2 ms:

| Change | Before | After | Method |
|---|---|---|---|
| Build the parser of the selected subcommand only | 10.4, 10.7, 11.2 ms | 11.6, 9.0, 9.5 ms | Alternating means of 200 runs; within the noise |
| Link libstdc++ statically, with fmt and toml++ compiled in | 9.1 ms; 6.9M instructions | 7.4 ms; 4.2M instructions | Medians of 400 interleaved runs; callgrind |

I guessed that CLI11 was the cost. With the first change in place, callgrind put 88% of the
instructions in the dynamic loader's relocation. OpenSSL, which the TCP link needs, is the largest
library left. Linking it statically would cut the package off from security updates, so it stays.

## Settings

One table of fields drives the TOML reader, the TOML writer and the flags, so a flag cannot lack its
key. CLI11's own configuration reader was not used, because it is not a full TOML parser and the
registry settings need quoted table names. toml++ limits the nesting of values but not that of
dotted keys: a 64 KB file with one key of 32,000 parts crashed the command. A limit of 64 KiB on the
file, my first fix, was therefore useless; the number of dots is limited instead.

## Packaging

One shared library exports both the C interface and the public C++ classes. A static library for
C++ would have made every user's build find OpenSSL, xxHash and Boost, and one pkg-config file could
not have served both languages. `FetchContent` users get the static core.

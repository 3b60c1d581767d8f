# A model's raw layer is a virtual tar archive

**Problem.** A ModelPack layer can be a bare file, whose path is an annotation of the manifest. Tables, proofs and chains are shared
across the rack by blob digest and diffID, which do not cover that path.

| Option | Verdict |
|---|---|
| Put the path in the table of the blob's digest | The first tenant would choose the path for all others, and one blob could not be two files |
| Add the path to every name that has a digest | A special case in proofs, jobs, tables, trees and refetches |
| Replace the descriptor by that of a tar archive with one file | Chosen. Only the registry client and the loader's hash know of it |

The archive's id is a hash of the path, the digest and the size with one byte inverted, so no real blob or layer has it. Pages are
named by content, so a file under two paths is downloaded twice but stored once. Byte counts include about 3 KB of headers for each file.

containerd would pull such an artifact again itself and find no image in it, so the proxy refuses it before any download.

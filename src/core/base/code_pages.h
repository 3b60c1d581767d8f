#pragma once

namespace rackpool {

// Maps the code and the constants of the program and of its libraries, up to 64 MiB in all. The
// first use of such a page would otherwise fault, and wait for the disk or for a lock that all
// processes of the program share. Inside a read section, that wait can get the node fenced.
void populate_code_pages();

}  // namespace rackpool

# Lists of images that the pool cannot hold

Nodes exchange their lists of images as pages. When values filled the index, `rackpool images` omitted
whole nodes and exited with 0, even nodes of its own machine. An absent list also looked like that of a node
without images, which publishes nothing.

Storing the lists as values was rejected: a full pool refuses those too, and a dead node's would need a
collector. A node with images now holds one load lock, which needs no space in the heap or the index and
ends with a fence. A reader that finds the lock but not the list waits 2 s for the node to restore it. The
command then asks the nodes of its own machine directly, and names the others.

Two attempts at a test did not reproduce the fault. Values that fill the heap of a three-node pool still
left space for pages, and values that fill the index leave a few entries, in which small lists fit. The test
needs a list of more pages than that.

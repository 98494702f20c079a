# Seeing overruns inside memory pools

A service's owner can declare the functions that hand out blocks from a memory pool, and the sandbox then treats each such block as an object of its own, so that overruns between blocks are faults.
Each pool keeps a list of its blocks, so freeing the pool frees them too.
The allocator itself runs unchanged, and each block stays where the pool put it.

**The problem.** In an outside trial, an overrun inside one of nginx's pools was `clean`, as it is for AddressSanitizer. With a `malloc` for each block, unrelated overruns got one name.

| Option | |
|---|---|
| Copy the block into a new `malloc` block (reasoned) | Simple, but a pool that keeps a pointer to its block then sees other bytes than its caller. The copies are never freed, and a use after the pool's end is missed |
| Poison the gaps, as AddressSanitizer's users do (reasoned) | Needs gaps, so the allocator must be changed. The fault is named after the pool |
| **A second object for the same bytes** | Built. It costs two slots, or 32 bytes, for each block |

Objects have no spare field, so the slot after a block's holds its pool and the next link of the list. The head of the list is in the four bytes before the pool, which the heap
uses only once the pool is free. A block that is already a whole new object, as nginx's large ones are, keeps its pointer, so `ngx_pfree` still recognises it.

A pool's code can tell that the pointers differ. `ngx_array_push` asks whether an array ends where the pool's free space begins, and is now always told no. That is
what we want, since growing in place would overrun the array's object. An allocator that keeps a header before each block does not fit, and none of our three servers has one.

**Checked** against nginx built with its own `NGX_DEBUG_PALLOC` and AddressSanitizer: see [the real servers](../runs/real-servers.md). The two planted bugs both overrun blocks from the request's pool, and got one signature each.

/* Every file of the runtime begins with this, so that checks/calls.c can tell where its code is. */
#pragma clang section text = "cordon_runtime"

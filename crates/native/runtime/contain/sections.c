/* With `--gc-sections`, `cordon cc` defines the bounds of these sections by their addresses, so each must exist. */
#define KEEP(name, flags, contents) __asm__(".pushsection " #name ", \"" flags "R\", @progbits\n" contents "\n.popsection")
KEEP(cordon_entries, "ax", "int3");
KEEP(cordon_clones, "ax", "int3");
KEEP(cordon_rare_clones, "ax", "int3");
KEEP(cordon_accesses, "a", "");
KEEP(cordon_tables, "aw", "");

/* The end of what the program has said, and the calls that failed or ended it. `build` shows this
 * to the owner of a harness that does not return. Only the thorough copy keeps it. */

INLINE void cordon_say(const void *text, size_t size) {
    if (!cordon_thorough) return;
    size = least(size, cordon_room(text));
    for (u64 at = size - least(size, OUTPUT_BYTES); at < size; at++)
        cordon_state.output[cordon_state.said++ % OUTPUT_BYTES] = *(char *)address_of((u64)text + at);
}

void cordon_tell(const char *call, const char *detail) {
    const char *parts[] = {call, detail};
    for (int part = 0; cordon_thorough && part < 2; part++)
        cordon_say(parts[part], cordon_find(parts[part], 0, least(cordon_room(parts[part]), OUTPUT_BYTES)));
    if (cordon_thorough) cordon_state.output[cordon_state.said++ % OUTPUT_BYTES] = '\n';
}

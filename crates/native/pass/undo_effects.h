// What the functions of common libraries do that a rewind must undo. A function that is not listed closes the log.
#pragma once

#include "llvm/ADT/StringRef.h"

#include <optional>

namespace cordon::undo {

enum class Effect {
    None,          // Nothing, or only what the runtime's allocator notes by itself.
    Allocates,     // The same, but a rewind may go back to it.
    Frees,         // Nothing, if the block is the runtime's, which keeps it until the commit.
    StandIn,       // `cordon_logged_NAME` is called in its place.
    ReadsInput,    // The same, even in a dormant function, which may be armed by the time the call returns.
    Helper,        // `cordon_undo_HELPER` is called first, with the same arguments. It may be WritesFixed too.
    WritesFixed,   // It writes `amount` bytes through the argument `pointer`.
    Varies,        // It reads a clock or a generator, whose result a repeated run gets again. It may be WritesFixed too.
    WritesCounted, // It writes as many bytes as the argument `amount` says.
    Copies,        // It copies a string, like `strcpy`.
    Appends,       // It appends a string, of at most as many bytes as the argument `amount` says, if there is one.
    Formats,       // It is like `snprintf`, with its format in the argument `amount`.
    FormatsList,   // It is like `vsnprintf`, likewise.
    Prints,        // It writes to the stream in the argument `pointer`, or else to standard output.
    GivesUp,       // It ends the process, with the status in the argument `pointer`, if there is one.
    Sorts,
    Scans,
};

inline constexpr int NoArgument = -1;

struct Effects {
    Effect effect;
    int pointer = NoArgument;
    int amount = NoArgument;
    // The library may allocate memory and keep it, so the log is paused during the call.
    bool keepsState = false;
    llvm::StringRef name = "";
    // For a stand-in, a letter for each parameter: `i` for 32 bits, `l` for 64, and `p` for a pointer. A program's own
    // function may have the same name.
    llvm::StringRef parameters = "";
};

std::optional<Effects> effectsOf(llvm::StringRef function);

} // namespace cordon::undo

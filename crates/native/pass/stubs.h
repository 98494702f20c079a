// The machine code that tests the shadow.
#pragma once

#include "llvm/IR/IRBuilder.h"

#include "cordon_units.h"

namespace cordon {

// A run of granules, counted from the one that an anchor points into.
struct Granules {
    int64_t first, end;

    uint64_t count() const { return end - first; }
    Granules with(Granules other) const { return {std::min(first, other.first), std::max(end, other.end)}; }
};

// Accesses at fixed offsets from one anchor. Their sites' records follow each other.
struct Neighbours {
    llvm::Value *anchor, *base, *shadow;
    llvm::Constant *firstSite = nullptr;
    llvm::SmallVector<cordon_stub_access> list = {};
};

// Tests up to eight granules, and has the runtime look at the accesses if any is marked.
void testShadow(llvm::IRBuilder<> &builder, Granules granules, const Neighbours &accesses);

} // namespace cordon

#include "undo_runs.h"

#include "llvm/IR/DataLayout.h"
#include "llvm/IR/IntrinsicInst.h"

using namespace llvm;

namespace cordon::undo {
namespace {

// A run's entries must fit in the slack beyond the log's end.
constexpr size_t ExtentsMax = 16;

// What a plain store, or a short copy or fill, overwrites.
std::optional<Extent> extentOf(Instruction &instruction) {
    const DataLayout &layout = instruction.getDataLayout();
    Extent extent{};
    if (auto *store = dyn_cast<StoreInst>(&instruction); store && store->isSimple()) {
        extent = {store->getPointerOperand(), 0, layout.getTypeStoreSize(store->getValueOperand()->getType())};
    } else if (auto *fill = dyn_cast<MemIntrinsic>(&instruction); fill && isa<ConstantInt>(fill->getLength())) {
        extent = {fill->getRawDest(), 0, cast<ConstantInt>(fill->getLength())->getZExtValue()};
    }
    if (!extent.bytes || extent.bytes > InlineBytesMax) return std::nullopt;
    APInt offset(layout.getIndexTypeSizeInBits(extent.anchor->getType()), 0);
    Value *anchor = extent.anchor->stripAndAccumulateConstantOffsets(layout, offset, true);
    if (anchor->getType() != extent.anchor->getType() || !offset.isSignedIntN(32)) return extent;
    return Extent{anchor, offset.getSExtValue(), extent.bytes};
}

// The bytes in a gap may be another thread's, so only extents that touch are joined.
bool absorbs(Extent &extent, const Extent &other) {
    int64_t first = std::min(extent.offset, other.offset);
    uint64_t bytes = std::max(extent.offset - first + extent.bytes, other.offset - first + other.bytes);
    if (extent.anchor != other.anchor || bytes > std::min(extent.bytes + other.bytes, InlineBytesMax)) return false;
    extent = {extent.anchor, first, bytes};
    return true;
}

bool canJoin(const Run &run, const Extent &extent) {
    auto *calculation = dyn_cast<Instruction>(extent.anchor);
    const Instruction *first = run.stores.front();
    bool isKnown = !calculation || calculation->getParent() != first->getParent() || calculation->comesBefore(first);
    return isKnown && run.extents.size() < ExtentsMax;
}

} // namespace

std::vector<Run> findRuns(Function &function, function_ref<bool(const Value *)> needsEntry) {
    std::vector<Run> runs;
    for (BasicBlock &block : function) {
        bool isOpen = false;
        for (Instruction &instruction : block) {
            if (instruction.hasMetadata(LLVMContext::MD_nosanitize)) continue;
            std::optional<Extent> extent = extentOf(instruction);
            if (!extent && (instruction.mayWriteToMemory() || isa<CallBase>(instruction))) isOpen = false;
            if (!extent || !needsEntry(extent->anchor)) continue;
            if (!std::exchange(isOpen, true) || !canJoin(runs.back(), *extent)) runs.emplace_back();
            Run &run = runs.back();
            run.stores.push_back(&instruction);
            if (none_of(run.extents, [&](Extent &each) { return absorbs(each, *extent); })) run.extents.push_back(*extent);
        }
    }
    return runs;
}

} // namespace cordon::undo

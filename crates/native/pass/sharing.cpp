#include "sharing.h"

#include "llvm/Analysis/StackLifetime.h"
#include "llvm/Analysis/ValueTracking.h"
#include "llvm/IR/InstIterator.h"

using namespace llvm;

namespace cordon {
namespace {

constexpr const char *OccupantKind = "cordon.occupant";
// A use after a scope cannot be seen once another variable has the place, so a frame shares none for a smaller saving.
constexpr uint64_t SavedBytesMin = 512, SavedShareMin = 3;

struct Place {
    StackLifetime::LiveRange used;
    SmallVector<Value *> variables;
};

} // namespace

Scopes findScopes(Function &function, const Variables &variables) {
    Scopes scopes;
    for (Instruction &instruction : instructions(function)) {
        if (!instruction.isLifetimeStartOrEnd()) continue;
        SmallVector<const Value *> objects;
        getUnderlyingObjects(instruction.getOperand(1), objects, nullptr, 0);
        auto *storage = const_cast<Value *>(objects.front());
        if (objects.size() != 1 || !variables.contains(storage)) return {};
        scopes[storage].push_back(cast<IntrinsicInst>(&instruction));
    }
    return scopes;
}

bool endsScope(const IntrinsicInst *mark) { return mark->getIntrinsicID() == Intrinsic::lifetime_end; }

void sharePlaces(Function &function, Variables &variables) {
    // A plain build shares nothing in unoptimised code. A `longjmp` may lead back into a scope without starting it.
    if (function.hasOptNone() || function.callsFunctionThatReturnsTwice()) return;
    SmallVector<const AllocaInst *> scoped;
    for (const auto &[storage, marks] : findScopes(function, variables)) {
        auto *variable = cast<AllocaInst>(storage);
        if (variable->getAlign() <= CORDON_PAD_BEFORE_SHARED && !all_of(marks, endsScope)) scoped.push_back(variable);
    }
    if (scoped.size() < 2) return;
    auto footprint = [&](const Value *storage) {
        const Variable &variable = variables[const_cast<Value *>(storage)];
        return variable.isPublished ? CORDON_PAD_BEFORE + cordon_padded_bytes(variable.bytes) : variable.bytes;
    };
    sort(scoped, [&](const AllocaInst *left, const AllocaInst *right) {
        return footprint(left) == footprint(right) ? left->comesBefore(right) : footprint(left) > footprint(right);
    });
    StackLifetime lifetimes(function, scoped, StackLifetime::LivenessType::May);
    lifetimes.run();

    std::vector<Place> places;
    uint64_t total = 0, saved = 0;
    for (const Value *storage : make_first_range(variables)) total += footprint(storage);
    for (const AllocaInst *storage : scoped) {
        const StackLifetime::LiveRange &range = lifetimes.getLiveRange(storage);
        // A harmless read just after a buffer's scope would be an overrun of a much smaller variable in its place.
        auto place = find_if(places, [&](const Place &each) {
            return 2 * footprint(storage) > footprint(each.variables.front()) && !each.used.overlaps(range);
        });
        if (place == places.end()) place = places.insert(place, {range, {}});
        else saved += footprint(storage);
        place->used.join(range);
        place->variables.push_back(const_cast<AllocaInst *>(storage));
    }
    if (saved < std::max(SavedBytesMin, total / SavedShareMin)) return;

    for (const auto &[number, place] : enumerate(places)) {
        if (place.variables.size() < 2) continue;
        for (Value *storage : place.variables) {
            variables[storage].place = number + 1;
            variables[storage].isPublished = true;
        }
    }
    // The back end must not take accesses to two variables for independent, and reorder them.
    for (Instruction &instruction : instructions(function)) {
        for (unsigned kind : {LLVMContext::MD_tbaa, LLVMContext::MD_tbaa_struct, LLVMContext::MD_noalias})
            instruction.setMetadata(kind, nullptr);
    }
}

void nameOccupants(Function &function, const Variables &variables) {
    if (none_of(variables, [](const auto &entry) { return entry.second.place; })) return;
    const Scopes scopes = findScopes(function, variables);
    DenseMap<unsigned, unsigned> counts;
    for (const auto &[storage, variable] : variables) {
        if (!variable.place) continue;
        const unsigned number = counts[variable.place]++;
        for (IntrinsicInst *mark : scopes.lookup(storage)) {
            if (endsScope(mark)) continue;
            IRBuilder<> builder(mark);
            builder.CreateStore(builder.getInt32(number), storage, /*isVolatile=*/true)
                ->setMetadata(OccupantKind, MDNode::get(function.getContext(), {}));
        }
    }
}

bool namesOccupant(const Instruction &instruction) { return instruction.hasMetadata(OccupantKind); }

} // namespace cordon

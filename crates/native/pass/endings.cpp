#include "endings.h"

#include "llvm/IR/IntrinsicInst.h"

#include "harness.h"
#include "library.h"
#include "links.h"
#include "undo_effects.h"

using namespace llvm;

namespace cordon {

// `-fcordon-aborts` is described in compiler/src/switches.rs.
bool checksAborts() { return getenv("CORDON_ABORTS"); }

static bool neverReturns(const CallBase &call) { return call.doesNotReturn() || isa_and_present<UnreachableInst>(call.getNextNode()); }

static void checkAbort(CallBase &call, Checker &checker) {
    const StringRef callee = call.getCalledOperand()->getName();
    const bool aborts = is_contained({"abort", "__assert_fail", "__assert_perror_fail"}, callee);
    IRBuilder<> builder(&call);
    checker.runtime.call(builder, aborts ? "cordon_check_abort" : "cordon_check_giving_up", {checker.siteOf(call, 0, CORDON_SITE_STATIC)});
}

// The C library's listed functions write no more than they are known to.
static bool mayOverrun(const CallBase &call) { return call.mayWriteToMemory() && !undo::effectsOf(call.getCalledOperand()->getName()); }

// Only the running program knows whether another file's function is checked. It is asked only on a detector, or at a signed call.
static void noteLibraryCall(CallBase &call, Checker &checker) {
    const Function *callee = call.getCalledFunction();
    if ((callee && !callee->isDeclarationForLinker()) || isChecked(call)) return;
    if (call.isMustTailCall() || call.hasFnAttr(Attribute::ReturnsTwice)) return;
    if (goesThroughLink(call)) return nameLinkedCall(call, checker.siteOf(call, 0, CORDON_SITE_STATIC));
    SmallVector<Value *> buffers;
    IRBuilder<> builder(&call);
    for (Value *argument : call.args()) {
        if (mayOverrun(call) && argument->getType() == builder.getPtrTy() && !isa<Constant, AllocaInst>(argument)) buffers.push_back(argument);
    }
    Constant *site = checker.siteOf(call, 0, CORDON_SITE_STATIC | CORDON_SITE_ESCAPES);
    Value *isWatched = checker.isWatched(builder);
    builder.SetInsertPoint(rarely(isWatched, &call));
    checker.runtime.callSparingly(builder, "cordon_check_calling", {site, call.getCalledOperand()});
    for (Value *buffer : buffers) checker.runtime.callSparingly(builder, "cordon_check_buffer", {buffer});
    builder.SetInsertPoint(rarely(isWatched, afterCall(call)));
    checker.runtime.callSparingly(builder, "cordon_check_called", {site});
}

void checkEnding(CallBase &call, Checker &checker) {
    if (isa<IntrinsicInst>(call) || call.isInlineAsm() || call.getCalledOperand()->getName().starts_with("cordon_")) return;
    if (neverReturns(call)) {
        if (checksAborts()) checkAbort(call, checker);
    } else if (!isHarness()) {
        noteLibraryCall(call, checker);
    }
}

} // namespace cordon

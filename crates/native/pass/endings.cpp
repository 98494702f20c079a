#include "endings.h"

#include "llvm/IR/IntrinsicInst.h"

#include "library.h"

using namespace llvm;

namespace cordon {

bool checksAborts() { return getenv("CORDON_ABORTS"); }

static bool neverReturns(const CallBase &call) { return call.doesNotReturn() || isa_and_present<UnreachableInst>(call.getNextNode()); }

static void checkAbort(CallBase &call, Checker &checker) {
    const StringRef callee = call.getCalledOperand()->getName();
    const bool aborts = is_contained({"abort", "__assert_fail", "__assert_perror_fail"}, callee);
    IRBuilder<> builder(&call);
    checker.runtime.call(builder, aborts ? "cordon_check_abort" : "cordon_check_giving_up", {checker.siteOf(call, 0, CORDON_SITE_STATIC)});
}

// Only the running program knows whether another file's function is checked.
static void noteLibraryCall(CallBase &call, Checker &checker) {
    const Function *callee = call.getCalledFunction();
    if ((callee && !callee->isDeclarationForLinker()) || isChecked(call)) return;
    if (call.isMustTailCall() || call.hasFnAttr(Attribute::ReturnsTwice)) return;
    IRBuilder<> builder(&call);
    checker.runtime.call(builder, "cordon_check_calling", {checker.siteOf(call, 0, CORDON_SITE_STATIC), call.getCalledOperand()});
    builder.SetInsertPoint(afterCall(call));
    checker.runtime.call(builder, "cordon_check_called", {});
}

void checkEnding(CallBase &call, Checker &checker) {
    if (isa<IntrinsicInst>(call) || call.isInlineAsm() || call.getCalledOperand()->getName().starts_with("cordon_")) return;
    if (neverReturns(call)) {
        if (checksAborts()) checkAbort(call, checker);
    } else if (getenv("CORDON_LIBRARY_CRASHES")) {
        noteLibraryCall(call, checker);
    }
}

} // namespace cordon

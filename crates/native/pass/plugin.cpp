// The compiler pass that `cordon cc` loads into clang. `journal/decisions/native-checks.md` gives the design.
//
// Before the optimiser, it names the places in the source, and marks the calls that allocate. After the optimiser,
// it gives each function a checked copy and a quiet one, which run only while the program is armed.
#include <memory>

#include "llvm/ADT/SmallVectorExtras.h"
#include "llvm/IR/InstIterator.h"
#include "llvm/IR/IntrinsicInst.h"
#include "llvm/IR/Verifier.h"
#include "llvm/Passes/PassBuilder.h"
#include "llvm/Passes/PassPlugin.h"
#include "llvm/TargetParser/Triple.h"
#include "llvm/Transforms/Utils/Cloning.h"
#include "llvm/Transforms/Utils/Local.h"

#include "checks.h"
#include "copies.h"
#include "fields.h"
#include "gaps.h"
#include "gates.h"
#include "harness.h"
#include "imports.h"
#include "indirect.h"
#include "library.h"
#include "links.h"
#include "origins.h"
#include "resume.h"
#include "room.h"
#include "steps.h"
#include "tail_calls.h"
#include "undo.h"
#include "unknowns.h"
#include "unwinding.h"

using namespace llvm;

namespace cordon {
namespace {

// What the first half of the pass hands to the second.
struct Names {
    Sites sites;
    std::vector<uint64_t> origins;
};

// Such a module comes from `-emit-llvm`, and has been through the pass already.
bool isDone(const Module &module) { return module.getNamedGlobal("cordon.table"); }

struct BeforeOptimiser : PassInfoMixin<BeforeOptimiser> {
    explicit BeforeOptimiser(std::shared_ptr<Names> names) : names(std::move(names)) {}
    static bool isRequired() { return true; }

    PreservedAnalyses run(Module &module, ModuleAnalysisManager &) {
        if (isDone(module)) return PreservedAnalyses::all();
        const Triple target(module.getTargetTriple());
        if (target.getArch() != Triple::x86_64 || !target.isOSLinux() || target.isX32()) {
            module.getContext().emitError("cordon cc compiles only for 64-bit x86 Linux");
            return PreservedAnalyses::all();
        }
        for (Function &function : module) {
            if (function.isDeclaration()) continue;
            names->sites.name(function);
            // This keeps the optimiser from inventing loads that the source does not make.
            function.addFnAttr(Attribute::SanitizeAddress);
            for (Instruction &instruction : instructions(function)) {
                auto *call = dyn_cast<CallBase>(&instruction);
                if (call) recogniseOldCall(*call);
                if (call && isChecked(*call)) call->setCannotMerge();
                if (call) noteField(*call);
            }
        }
        names->origins = markOrigins(module, names->sites);
        if (isHarness()) prepareHarness(module, names->sites);
        return PreservedAnalyses::none();
    }

    std::shared_ptr<Names> names;
};

class Instrumenter {
public:
    Instrumenter(Module &module, Names &names) : module(module), names(names), unit(module), gates(module, unit),
          imports(findImports(module)), indirectCalls(module) {}

    void run() {
        SmallVector<Function *> functions;
        for (Function &function : module) {
            function.removeFnAttr(Attribute::SanitizeAddress);
            unit.measuresStack |= measuresStack(function);
            if (needsCopy(function)) functions.push_back(&function);
        }
        for (Function *function : functions) prepare(*function);
        globals = padGlobals(module, names.sites, unit);
        requireWrappedLibraries(module);
        waits = std::make_unique<Waits>(module);
        for (Function *function : functions) {
            Function *checked = cloneForChecks(*function);
            copies[function] = {checked, checked};
            markJumps(*checked, /*isChecked=*/true);
            // This would hide a jump from `markJumps`, which leaves an ordinary call for targets in the C library.
            indirectCalls.expose(*checked);
            // Any other dormant function keeps its tail calls, since nothing is added to its end.
            if (waits->livesLong(*function)) markJumps(*function, /*isChecked=*/false);
        }
        for (Function *function : functions) instrument(*function);
        gates.emit();
        for (const Copies &each : make_second_range(copies)) {
            if (each.quiet != each.checked) callCopies(*each.quiet, copies, imports, /*isQuiet=*/true);
        }
        undo::instrument(module, cloned);
        mentionReplacedCallees();
        rooms.offer(names.sites, unit);
        gaps.offer(unit);
        followDepartures(module);
        settleJumps(module);
        keepLazy(imports);
        unit.emit(names.origins);
        names.sites.emitTable(module);
        if (getenv("CORDON_FUNCTION_SECTIONS")) separateFunctions();
    }

private:
    static bool needsCopy(const Function &function) {
        if (function.isDeclarationForLinker() || function.hasFnAttribute(Attribute::Naked)) return false;
        return any_of(instructions(function), [](const Instruction &instruction) {
            return instruction.mayReadOrWriteMemory() || instruction.isIntDivRem() ||
                   (isHarness() && any_of(instruction.operands(), isStep));
        });
    }

    // The linker takes a program's `--wrap` function from an archive only if the name that it wraps is mentioned.
    void mentionReplacedCallees() {
        for (const Function &standIn : module) {
            StringRef name = standIn.getName();
            const Function *callee = name.consume_front("cordon_logged_") ? module.getFunction(name) : nullptr;
            if (callee && callee->isDeclaration() && callee->hasExternalLinkage() && callee->use_empty())
                module.appendModuleInlineAsm((".globl " + name).str());
        }
    }

    // `-ffunction-sections` does not apply to a named section, such as the undo log's. A group gets its own part of one.
    void separateFunctions() {
        for (Function &function : module) {
            if (function.hasComdat() || !function.getSection().starts_with("cordon_")) continue;
            function.setComdat(module.getOrInsertComdat(("cordon.apart." + function.getName()).str()));
            function.getComdat()->setSelectionKind(Comdat::NoDeduplicate);
        }
    }

    void prepare(Function &function) {
        numberLabels(function);
        removeUnreachableBlocks(function);
        giveParametersMargins(function);
        gatherAllocas(function);
        const Runtime runtime(module);
        for (Instruction *instruction : to_vector(make_pointer_range(instructions(function)))) {
            auto *call = dyn_cast<CallBase>(instruction);
            if (!call || !mayBringInput(*call) || call->isMustTailCall()) continue;
            IRBuilder<> builder(runtime.ifPresent(afterCall(*call)));
            runtime.call(builder, "cordon_poll", {});
        }
    }

    // Returns the function that makes a gap for `copy`, if it needs one.
    Function *checkCopy(Function &copy, Function &original, bool followsUnknowns) {
        Variables frame = padFrame(copy, names.sites, /*isResumable=*/false);
        Function *below = gaps.note(copy, frame, names.sites, unit);
        addChecks(copy, original, frame, &*copy.getEntryBlock().getFirstNonPHIOrDbgOrAlloca(), followsUnknowns);
        clearMargins(copy, frame);
        rooms.note(copy, frame);
        joinFrame(copy, frame);
        return below;
    }

    // A function that lives long would soon leave its quiet copy for good. Unoptimised frames would grow too much.
    bool wantsQuietCopy(const Function &original) const {
        // `-fcordon-always-alert` is described in compiler/src/switches.rs.
        if (getenv("CORDON_ALWAYS_ALERT")) return false;
        return !isHarness() && !original.hasOptNone() && !waits->livesLong(original) && canAlwaysResume(original);
    }

    // Pads the function's frame, and gives it a resumed copy if it has any points.
    Resumed addResumedCopy(Function &function, Function &original, const Points &points, Variables &frame, bool isPublished) {
        if (!points.empty()) shareTypeNumbers(function);
        if (isPublished || !points.empty()) frame = padFrame(function, names.sites, /*isResumable=*/true);
        clearMargins(function, frame);
        if (points.empty()) return {};
        Resumed resumed = makeResumable(function, points, frame);
        resumed.function->setName(original.getName() + ".resumed");
        indirectCalls.expose(*resumed.function);
        addChecks(*resumed.function, original, resumed.frame, resumed.start);
        joinFrame(*resumed.function, {});
        cloned.back().clones.push_back(resumed.function);
        return resumed;
    }

    // It keeps the undo log, and puts its variables on record, since a named site may be given one. `tests` come to read `gate`.
    void finishQuietCopy(Function &quiet, Function &original, Variables &frame, ArrayRef<LoadInst *> tests, Constant *gate) {
        quiet.setName(original.getName() + ".quiet");
        for (LoadInst *test : tests) {
            test->setOperand(LoadInst::getPointerOperandIndex(), gate);
            // The back end must not move it ahead of a load that hears from another thread.
            test->setVolatile(true);
        }
        settleCopy(quiet, original);
        markJumps(quiet, /*isChecked=*/true);
        indirectCalls.expose(quiet);
        publishFrame(&*quiet.getEntryBlock().getFirstNonPHIOrDbgOrAlloca(), frame, names.sites, unit, /*isChecked=*/false);
        joinFrame(quiet, frame);
        labelStart(quiet);
        Copies &own = copies[&original];
        own.quiet = &quiet;
        divertEntry(quiet, *own.checked, gate);
        divertEntry(*own.checked, quiet, gate, /*whileClear=*/true);
        cloned.back().clones.push_back(&quiet);
    }

    // The quiet copy shares the original's resumed copy, so it is cloned from the original once that can resume. Returns the
    // original's variables, if they are padded.
    Variables addLaterCopies(Function &original, Constant *gate) {
        const bool livesLong = waits->livesLong(original);
        const Points ownPoints = findResumePoints(original, *waits);
        for (Instruction *point : ownPoints) cloned.back().resumePoints.push_back(cast<CallBase>(point));
        Variables ownFrame, quietFrame;
        if (!wantsQuietCopy(original)) {
            addResumedCopy(original, original, ownPoints, ownFrame, livesLong);
        } else if (ownPoints.empty()) {
            Function &quiet = *cloneForChecks(original);
            const Resumed resumed = addResumedCopy(quiet, original, findQuietPoints(quiet), quietFrame, /*isPublished=*/true);
            finishQuietCopy(quiet, original, quietFrame, to_vector(make_second_range(resumed.tests)), gate);
            clearMargins(original, ownFrame);
        } else {
            Points points = findQuietPoints(original);
            points.set_union(ownPoints);
            const Resumed resumed = addResumedCopy(original, original, points, ownFrame, /*isPublished=*/true);
            ValueToValueMapTy clones;
            Function &quiet = *CloneFunction(&original, clones);
            for (const auto &[storage, variable] : ownFrame) quietFrame[clones[storage]] = variable;
            auto cloneOf = [&](const auto &test) { return cast<LoadInst>(clones[test.second]); };
            finishQuietCopy(quiet, original, quietFrame, map_to_vector(resumed.tests, cloneOf), gate);
            keepOnly(ownPoints, original, resumed);
        }
        return ownFrame;
    }

    void instrument(Function &original) {
        Function &copy = *copies[&original].checked;
        cloned.push_back({&original, {&copy}, {}});
        Constant *gate = isHarness() ? nullptr : gates.add();
        Function *below = checkCopy(copy, original, /*followsUnknowns=*/false);
        Function *follower = isHarness() ? cloneForFollowing(original) : nullptr;

        Variables ownFrame = addLaterCopies(original, gate);
        if (below) cloned.back().clones.push_back(below);
        if (follower) {
            indirectCalls.expose(*follower);
            checkCopy(*follower, original, /*followsUnknowns=*/true);
            divertEntry(copy, *follower, Runtime(module).flag("cordon_follows"));
            cloned.back().clones.push_back(follower);
        }
        if (waits->livesLong(original)) {
            publishFrame(&*original.getEntryBlock().getFirstNonPHIOrDbgOrAlloca(), ownFrame, names.sites, unit,
                         /*isChecked=*/false);
        } else {
            clearSizedMargins(original);
        }
        if (!ownFrame.empty()) joinFrame(original, ownFrame);
        guardPoolHooks(original);
        divertEntry(original, *copies[&original].quiet, Runtime(module).armed());
        exportCopies(copies[&original], original);
    }

    void addChecks(Function &copy, Function &original, Variables &frame, Instruction *start, bool followsUnknowns = false) {
        settleCopy(copy, original);
        publishFrame(start, frame, names.sites, unit, /*isChecked=*/true);
        if (followsUnknowns) followUnknowns(copy, frame, globals);
        Checker(copy, frame, globals, names.sites, unit).run();
        // The checks tell from a function's calls what its reads are for, so this must come later.
        callCopies(copy, copies, imports, /*isQuiet=*/false);
    }

    Module &module;
    Names &names;
    Unit unit;
    Gates gates;
    const SmallVector<Function *> imports;
    std::unique_ptr<Waits> waits;
    IndirectCalls indirectCalls;
    Variables globals;
    Rooms rooms;
    Gaps gaps;
    AllCopies copies;
    std::vector<undo::Cloned> cloned;
};

struct AfterOptimiser : PassInfoMixin<AfterOptimiser> {
    explicit AfterOptimiser(std::shared_ptr<Names> names) : names(std::move(names)) {}
    static bool isRequired() { return true; }

    PreservedAnalyses run(Module &module, ModuleAnalysisManager &) {
        if (isDone(module)) return PreservedAnalyses::all();
        Instrumenter(module, *names).run();
        // A release build of clang does not verify its code, and would compile a mistake here into a wrong program.
        if (verifyModule(module, &errs()))
            report_fatal_error("Cordon's pass made invalid code. Please report this.", false);
        return PreservedAnalyses::none();
    }

    std::shared_ptr<Names> names;
};

void registerPasses(PassBuilder &passes) {
    auto names = std::make_shared<Names>();
    passes.registerPipelineStartEPCallback(
        [names](ModulePassManager &manager, OptimizationLevel) { manager.addPass(BeforeOptimiser(names)); });
    passes.registerOptimizerLastEPCallback(
        [names](ModulePassManager &manager, OptimizationLevel) { manager.addPass(AfterOptimiser(names)); });
}

} // namespace
} // namespace cordon

extern "C" LLVM_ATTRIBUTE_VISIBILITY_DEFAULT PassPluginLibraryInfo llvmGetPassPluginInfo() {
    return {LLVM_PLUGIN_API_VERSION, "cordon", "1", cordon::registerPasses};
}

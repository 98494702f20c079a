// Lets a function that was entered while the program was dormant carry on in a checked copy. An event loop, or a
// thread that waits for its client, would otherwise handle its next input unchecked. A quiet copy does the same once
// the process has become alert.
#pragma once

#include "llvm/ADT/DenseSet.h"
#include "llvm/ADT/SetVector.h"
#include "llvm/IR/Function.h"

#include "variables.h"

namespace cordon {

// Knows which calls may wait for input, or for another thread, while the program becomes armed.
class Waits {
public:
    explicit Waits(llvm::Module &module);
    bool mayWait(const llvm::CallBase &call) const;
    // Whether the function is `main`, starts a thread, or is seen to wait for input. Its variables may then be in
    // use long after arming, before it has a chance to resume. One that may wait with an array of variable length counts
    // too, since resuming gives that no bounds.
    bool livesLong(const llvm::Function &function) const { return longLived.contains(&function); }

private:
    llvm::DenseSet<const llvm::Function *> waiting, longLived;
    void findLongLived(llvm::Module &module);
};

// Whether the program must look for a new table after the call. Input may also come from another thread or process.
bool mayBringInput(const llvm::CallBase &call);

using Points = llvm::SmallSetVector<llvm::Instruction *, 8>;

// The calls that may wait, and are followed by an access before the next such call.
Points findResumePoints(llvm::Function &function, const Waits &waits);
// The same for a quiet copy. Its points are all that may make a named object, or learn of one that another thread has made.
Points findQuietPoints(llvm::Function &function);
// Whether the function could resume at any of its points.
bool canAlwaysResume(const llvm::Function &function);

struct Resumed {
    llvm::Function *function = nullptr;
    // The original's variables, and the place from which the copy knows their addresses.
    Variables frame;
    llvm::Instruction *start = nullptr;
    // Each point, with the load of the flag that follows it.
    llvm::SmallVector<std::pair<llvm::Instruction *, llvm::LoadInst *>> tests;
};

// Makes `function` test whether the program is armed after each of `points`, and if so, call the returned copy of the rest of
// itself. The copy has no checks yet.
Resumed makeResumable(llvm::Function &function, const Points &points, const Variables &frame);
// Takes the tests of all other points out again.
void keepOnly(const Points &kept, llvm::Function &function, const Resumed &resumed);

} // namespace cordon

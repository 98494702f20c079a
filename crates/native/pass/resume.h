// Lets a function that was entered while the program was dormant carry on in a checked copy. An event loop, or a
// thread that waits for its client, would otherwise handle its next input unchecked.
#pragma once

#include "llvm/ADT/DenseSet.h"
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

// The calls that may wait, and are followed by an access before the next such call.
llvm::SmallVector<llvm::CallBase *> findResumePoints(llvm::Function &function, const Waits &waits);

struct Resumed {
    llvm::Function *function = nullptr;
    // The original's variables, and the place from which the copy knows their addresses.
    Variables frame;
    llvm::Instruction *start = nullptr;
    // The calls that got their test.
    llvm::SmallVector<llvm::CallBase *> points;
};

// Makes `function` test the byte at `gate` after each of `points`, and if it is set, call the returned copy of the rest of
// itself. The copy has no checks yet.
Resumed makeResumable(llvm::Function &function, llvm::ArrayRef<llvm::CallBase *> points, const Variables &frame,
                      llvm::Constant *gate);

} // namespace cordon

// How compiled code refers to the runtime, and the tables that a translation unit gives it.
#pragma once

#include <vector>

#include "llvm/IR/IRBuilder.h"
#include "llvm/IR/Module.h"

#include "cordon_units.h"

namespace cordon {

// Code for a shared library refers to the runtime only by weak symbols. It therefore links with `-z defs`, and runs
// unchecked in a program that has no runtime. Only checked copies may assume that the symbols are there.
class Runtime {
public:
    explicit Runtime(llvm::Module &module) : module(module) {}

    llvm::Function *function(llvm::StringRef name, llvm::FunctionType *type) const;
    llvm::GlobalVariable *threadLocal(llvm::StringRef name, llvm::Type *type) const;
    llvm::CallInst *call(llvm::IRBuilder<> &builder, llvm::StringRef name, llvm::ArrayRef<llvm::Value *> arguments,
                         llvm::Type *result = nullptr) const;
    // The callee saves the integer registers, so that the caller need not.
    llvm::CallInst *callSparingly(llvm::IRBuilder<> &builder, llvm::StringRef name,
                                  llvm::ArrayRef<llvm::Value *> arguments, llvm::Type *result = nullptr) const;
    // Returns a place just ahead of `before` that is reached only if the program has the runtime.
    llvm::Instruction *ifPresent(llvm::Instruction *before) const;
    // Makes a library end the process with a message if the program's runtime lacks the functions that it calls.
    void refuseEarlier() const;
    // A byte that starts as zero, and that all units of an ELF file share.
    llvm::GlobalVariable *flag(llvm::StringRef name) const;
    // The flag that is 1 while functions must run their checked copies.
    llvm::GlobalVariable *armed() const { return flag("cordon_armed"); }
    // Whether the unit may become part of a shared library.
    bool mayBeAbsent() const;

private:
    llvm::Module &module;
};

// Marks the pass's own loads and stores, which are neither checked nor logged.
template <typename Access> Access *bookkeeping(Access *access) {
    access->setNoSanitizeMetadata();
    return access;
}

template <typename Record> llvm::Constant *bytesOf(llvm::LLVMContext &context, llvm::ArrayRef<Record> records) {
    llvm::StringRef bytes(reinterpret_cast<const char *>(records.data()), records.size() * sizeof(Record));
    return llvm::ConstantDataArray::getString(context, bytes, false);
}

// Returns the place just after a call has returned normally.
llvm::Instruction *afterCall(llvm::CallBase &call);
// Returns a place just ahead of `before` that is reached only if `condition` holds, which is rare.
llvm::Instruction *rarely(llvm::Value *condition, llvm::Instruction *before);

constexpr const char *AccessesSection = "cordon_accesses";
constexpr const char *TablesSection = "cordon_tables";

// Collects a `struct cordon_unit`.
class Unit {
public:
    explicit Unit(llvm::Module &module);

    // The stand-in for `first_origin`, which code needs before the optimiser runs.
    static llvm::GlobalVariable *firstOrigin(llvm::Module &module);

    // Sites that are added from now on share a new address mask.
    void startGroup() { groupCount++; }
    llvm::Constant *addressMask() const;
    llvm::Constant *addSite(uint64_t key, uint64_t bytes, unsigned flags, uint64_t elementBytes = 0);
    llvm::Constant *addLayout(llvm::ArrayRef<cordon_variable> variables);
    void addGlobal(llvm::GlobalVariable &global, uint64_t bytes, uint64_t paddedBytes, uint64_t key);
    void emit(llvm::ArrayRef<uint64_t> origins);

    uint32_t siteCount() const { return sites.size(); }
    // A constructor or destructor that hands `record` to the runtime's function of this name.
    llvm::Function *announcer(llvm::StringRef name, llvm::Constant *record);
    llvm::GlobalVariable *table(llvm::Constant *value, bool isConstant, llvm::GlobalVariable *placeholder = nullptr);

    bool measuresStack = false;

private:
    void emitForTables(llvm::ConstantStruct &ownFields);

    llvm::Module &module;
    llvm::GlobalVariable *sitesPlaceholder, *masksPlaceholder;
    std::vector<cordon_site> sites;
    std::vector<llvm::Constant *> globals;
    uint32_t groupCount = 0;
    bool hasLooseTables = false;
};

} // namespace cordon

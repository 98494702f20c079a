// A test that finds a mark jumps to a stub in another section, which calls the runtime and changes no register. So the
// back end sees neither a branch nor a call, and the stubs take no memory until they run.
#include "stubs.h"

#include "llvm/IR/InlineAsm.h"
#include "llvm/Support/FormatVariadic.h"

#include "runtime.h"

using namespace llvm;

namespace cordon {

// A short access often lies in the last granule of a watched object. This lets it go ahead with no call.
static void allowPartOfGranule(raw_ostream &code, cordon_stub_access access) {
    code << "pushq $0\npushq $1\nandl $$7, ${1:k}\nleaq " << access.offset << "($1,$0,8), $0\nmovl ${0:k}, ${1:k}\n"
         << "sarq $$3, $0\nandl $$7, ${1:k}\naddl $$" << access.bytes << ", ${1:k}\n"
         << "movsbl " << CORDON_SHADOW_OFFSET << "($0), ${0:k}\ntestl ${0:k}, ${0:k}\njnz 1f\nmovb $$8, ${0:b}\n"
         << "1: cmpl ${1:k}, ${0:k}\npopq $1\npopq $0\njge .Lcordon_back${:uid}\n";
}

void testShadow(IRBuilder<> &builder, Granules granules, const Neighbours &accesses) {
    Function &function = *builder.GetInsertBlock()->getParent();
    function.addFnAttr(Attribute::NoRedZone);
    std::string text;
    raw_string_ostream code(text);
    const uint64_t width = bit_floor(granules.count());
    auto test = [&](const Twine &instruction, int64_t granule) {
        code << instruction << ", " << CORDON_SHADOW_OFFSET + granule << "($0)\njne .Lcordon_stub${:uid}\n";
    };
    const std::string compare = formatv("cmp{0} $$0", "bwlq"[Log2_64(width)]);
    test(granules.count() == 3 ? "testl $$0xffffff" : compare, granules.first);
    if (width == 4 && granules.count() > width) test(compare, granules.end - 4);

    code << ".Lcordon_back${:uid}:\n.pushsection cordon_stubs,\"ax?\",@progbits\n.Lcordon_stub${:uid}:\n";
    // A null anchor would share its register with its shadow.
    if (accesses.list.size() == 1 && accesses.list[0].bytes < CORDON_GRANULE && !isa<Constant>(accesses.anchor))
        allowPartOfGranule(code, accesses.list[0]);
    // From the `jmp` on, this is a `struct cordon_stub`.
    code << "pushq $2\npushq $1\ncall *cordon_check_stub@GOTPCREL(%rip)\n"
         << "jmp .Lcordon_back${:uid}\n.long ${3:c} - .\n.short " << accesses.list.size();
    for (auto [offset, bytes, sites] : accesses.list) code << formatv(", {0}, {1}, {2}", offset, bytes, sites);
    code << "\n.popsection";
    if (Runtime(*function.getParent()).mayBeAbsent()) code << "\n.weak cordon_check_stub";

    Value *operands[] = {accesses.shadow, accesses.anchor, accesses.base, accesses.firstSite};
    SmallVector<Type *> types(map_range(operands, [](Value *operand) { return operand->getType(); }));
    auto *type = FunctionType::get(builder.getVoidTy(), types, false);
    bookkeeping(builder.CreateCall(InlineAsm::get(type, text, "r,r,r,i,~{flags}", true), operands))->setDoesNotThrow();
}

} // namespace cordon

// A test that finds a mark jumps to a stub in another section, which calls the runtime and changes no register. So the
// back end sees neither a branch nor a call, and the stubs take no memory until they run.
#include "stubs.h"

#include "llvm/IR/InlineAsm.h"
#include "llvm/Support/FormatVariadic.h"

#include "runtime.h"

using namespace llvm;

namespace cordon {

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

    // From the `jmp` on, this is a `struct cordon_stub`.
    code << ".Lcordon_back${:uid}:\n.pushsection cordon_stubs,\"ax?\",@progbits\n.Lcordon_stub${:uid}:\n"
         << "pushq $2\npushq $1\ncall *cordon_check_stub@GOTPCREL(%rip)\n"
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

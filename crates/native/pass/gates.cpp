#include "gates.h"

#include "llvm/Transforms/Utils/ModuleUtils.h"

#include "cordon_gates.h"

using namespace llvm;

namespace cordon {

Constant *Gates::add() {
    IRBuilder<> builder(module.getContext());
    if (placeholder) {
        sitesEnds.push_back(unit.siteCount());
    } else {
        placeholder = new GlobalVariable(module, builder.getInt8Ty(), false, GlobalValue::PrivateLinkage, builder.getInt8(0), "cordon.gates");
    }
    return ConstantExpr::getGetElementPtr(builder.getInt8Ty(), placeholder, builder.getInt64(sitesEnds.size()));
}

void Gates::emit() {
    if (!placeholder) return;
    sitesEnds.push_back(unit.siteCount());
    IRBuilder<> builder(module.getContext());
    const std::vector<uint8_t> alert(sitesEnds.size(), CORDON_GATE_ALERT);
    GlobalVariable *gates = unit.table(ConstantDataArray::get(module.getContext(), alert), false, placeholder);
    // Together they take a few lines of the processor's cache.
    gates->setSection("cordon_gate_bytes");
    Constant *fields = ConstantStruct::getAnon({
        ConstantPointerNull::get(builder.getPtrTy()),
        Unit::firstOrigin(module),
        builder.getInt32(sitesEnds.size()),
        gates,
        unit.table(ConstantDataArray::get(module.getContext(), sitesEnds), true),
    });
    // This comes before the unit's own constructor, which may arm it.
    appendToGlobalCtors(module, unit.announcer("cordon_gates_added", unit.table(fields, false)), 1);
}

} // namespace cordon

//! A copy's code, in the form in which it is interpreted.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;

use wasmparser::{
    BinaryReader, ConstExpr, ElementItems, ElementKind, FunctionBody, Operator, Parser, Payload,
    TypeRef,
};
use wasmtime::{Result, bail, format_err};

use super::decode::{Function, Types, decode};

pub struct Listing {
    wasm: Vec<u8>,
    pub types: Types,
    pub imports: Vec<String>,
    /// Where each function's body is in `wasm`, and its decoded form once it has been called.
    bodies: Vec<(Range<usize>, OnceLock<Option<Function>>)>,
    pub table: BTreeMap<u64, u32>,
    pub globals: Vec<u64>,
    /// The indices of the function `cordon_run` and of the global `steps`.
    pub entry: u32,
    pub steps: usize,
}

fn constant(expression: &ConstExpr) -> Result<u64> {
    match expression.get_operators_reader().read()? {
        Operator::I32Const { value } => Ok(value as u32 as u64),
        Operator::I64Const { value } => Ok(value as u64),
        _ => bail!("the module has an initializer that is not a number"),
    }
}

impl Listing {
    /// Parses `wasm`, which is known to be valid because the engine has compiled it.
    pub fn new(wasm: &[u8]) -> Result<Listing> {
        let (types, imports, bodies, table, globals, entry, steps) = Default::default();
        let mut listing =
            Listing { wasm: wasm.to_vec(), types, imports, bodies, table, globals, entry, steps };
        for payload in Parser::new(0).parse_all(wasm) {
            listing.read(payload?)?;
        }
        Ok(listing)
    }

    fn read(&mut self, payload: Payload) -> Result<()> {
        match payload {
            Payload::TypeSection(section) => {
                self.types.all = section.into_iter_err_on_gc_types().collect::<Result<_, _>>()?;
            }
            Payload::ImportSection(section) => {
                for import in section.into_imports() {
                    let import = import?;
                    let TypeRef::Func(ty) = import.ty else { bail!("the module imports data") };
                    self.types.indices.push(ty);
                    self.imports.push(import.name.to_string());
                }
            }
            Payload::FunctionSection(section) => {
                self.types.indices.extend(section.into_iter().collect::<Result<Vec<_>, _>>()?);
            }
            Payload::GlobalSection(section) => {
                for global in section {
                    self.globals.push(constant(&global?.init_expr)?);
                }
            }
            Payload::ExportSection(section) => {
                let index = |name| {
                    let found = section.clone().into_iter().flatten().find(|it| it.name == name);
                    found.map(|it| it.index).ok_or_else(|| format_err!("the module lacks {name}"))
                };
                (self.entry, self.steps) = (index("cordon_run")?, index("steps")? as usize);
            }
            Payload::ElementSection(section) => {
                for element in section {
                    let element = element?;
                    if let (
                        ElementKind::Active { offset_expr, .. },
                        ElementItems::Functions(items),
                    ) = (element.kind, element.items)
                    {
                        self.table
                            .extend((constant(&offset_expr)?..).zip(items.into_iter().flatten()));
                    }
                }
            }
            Payload::CodeSectionEntry(body) => self.bodies.push((body.range(), OnceLock::new())),
            _ => {}
        }
        Ok(())
    }

    /// Returns a decoded function, or `None` for an import or a function that cannot be
    /// interpreted.
    pub fn function(&self, function: u32) -> Option<&Function> {
        let (range, decoded) =
            self.bodies.get((function as usize).checked_sub(self.imports.len())?)?;
        let body = || FunctionBody::new(BinaryReader::new(&self.wasm[range.clone()], 0));
        decoded
            .get_or_init(|| decode(&self.types, self.types.of_function(function)?, body()))
            .as_ref()
    }
}

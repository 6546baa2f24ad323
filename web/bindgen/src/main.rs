//! Stands in for the `wasm-bindgen` command, which takes minutes to install and has to match the library.

use anyhow::bail;
use wasm_bindgen_cli_support::Bindgen;

fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args_os().skip(1).collect();
    let [module, folder] = &arguments[..] else { bail!("usage: tessellate-bindgen MODULE FOLDER") };
    Bindgen::new()
        .input_path(module)
        .out_name("core")
        .web(true)?
        .typescript(true)
        // Only so does the glue check its arguments. A number in place of a string would trap the core.
        .debug(true)
        .omit_default_module_path(false)
        // A profile needs them.
        .remove_name_section(std::env::var_os("TESSELLATE_KEEP_NAMES").is_none())
        .remove_producers_section(true)
        .generate(folder)
}

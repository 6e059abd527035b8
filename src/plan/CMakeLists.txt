keylease_add_library(plan keylease_ckks)
target_compile_options(keylease_plan PRIVATE -ffp-contract=off)

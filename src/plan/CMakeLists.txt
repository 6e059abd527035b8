keylease_add_library(plan keylease_ckks keylease_tenancy)
target_compile_options(keylease_plan PRIVATE -ffp-contract=off)

keylease_add_library(compiler keylease_plan)
# A fused multiply-add rounds differently, and plans must not depend on the build's target.
target_compile_options(keylease_compiler PRIVATE -ffp-contract=off)
# An index beyond a container then ends the process, instead of giving a wrong plan.
target_compile_definitions(keylease_compiler PRIVATE _GLIBCXX_ASSERTIONS)

keylease_add_test(cli LIVE keylease_cli keylease_test_support)
add_dependencies(cli_test keylease keyleased keylease_clock_skew)

add_library(nfs_shim MODULE nfs/nfs_shim.cc)
target_compile_options(nfs_shim PRIVATE -U_FORTIFY_SOURCE -fno-sanitize=all)
target_link_options(nfs_shim PRIVATE -fno-sanitize=all)
set_target_properties(nfs_shim PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
add_dependencies(cli_test nfs_shim)

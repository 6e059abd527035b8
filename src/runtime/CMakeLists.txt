keylease_add_library(runtime keylease_base OpenSSL::SSL)

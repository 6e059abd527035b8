keylease_add_test(ckks keylease_ckks)

module go-runtime

go 1.22

# The Debian package. .ci/release sets the variables.
name: emberline
version: ${VERSION}
arch: ${ARCH}
maintainer: ${MAINTAINER}
section: database
description: |
  offline-first booking store for wildfire crews
  Each machine runs a replica that takes bookings with or without a link.
depends: [passwd]
contents:
  - {src: "${FILES}/emberline", dst: /usr/bin/emberline, expand: true}
  - {src: "${FILES}/NOTICES.txt", dst: /usr/share/doc/emberline/NOTICES.txt, expand: true}
  - {src: deploy/emberline.service, dst: /usr/lib/systemd/system/emberline.service, file_info: {mode: 0644}}
  - {src: "${MANUAL}/", dst: /usr/share/doc/emberline, expand: true}
scripts:
  postinstall: deploy/debian/postinst
  preremove: deploy/debian/prerm
  postremove: deploy/debian/postrm

package dev.convoy.system.upgrade;

class UpgradeFromSecondReleaseTest extends UpgradeWithStop {
  @Override
  Release getRelease() {
    return Release.SECOND;
  }
}
